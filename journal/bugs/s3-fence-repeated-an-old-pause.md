# An old request for priority delayed every new holder of an S3 manifest

In an independent model-run test, a distant holder requested priority once. From 128 updates later on, the first `Advance` of each new process took 2.4 s instead of 6 ms.
The request is never deleted. Only the list of recent writes showed that it had been served, and only each process's memory that it had caused its pause.

The manifest now has the last request that a write has followed, and that request causes no pause. Deleting the request would need another permission, and would miss a requester that has exited.

Test: `PriorityRequestCausesOnePause`. Cost: about 100 bytes in the manifest.
