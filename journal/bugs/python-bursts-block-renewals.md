# Bursts of Python campaigns and terms blocked the renewals

- **Symptom.** Under `fast`, an asyncio process that was assigned 20,000 elections started no term within 16 s, in two runs. A successor that was granted 15,000 at once lost all of its terms.
- **Cause.** One event loop iteration started all campaigns, or all terms. It took 2 to 4.6 s, about two thirds of it in garbage collections, and the validity is 3.3 s.
  The session expired, and its acquisitions restarted in another such iteration.
- **Fix.** An elector starts at most 128 campaigns and 128 terms in one iteration.
- **Result.** With the cluster on the same three CPUs, 20,000 terms started within 11 s in each of five runs. Two successors took all 20,000 over. No term was lost.
  Pacing only the campaigns left the successor's loss.
- **Limit.** The longest pause is now one full collection, 0.9 to 1.1 s. The lowest remaining validity was 0.7 s.
- **Rejected.** The collector's thresholds belong to the application.
- **Tests.** `test_pacing.py`.
