package main

func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"revoked-issuer-of-authority", "platform/pki/trust.go", "isIssuedBy(lineage[index], candidate) {", "false {"},
		{"revoked-authority", "platform/pki/trust.go", "path[:len(path)-1], s.lineages[authority]", "path[:len(path)-1], s.lineages[authority][1:]"},
		{"empty-trust-set", "platform/pki/trust.go", "l.checkPaths(lineages)", "l.checkPaths(lineages[:0])"},
		{"cross-signed-copy", "platform/pki/trust.go", "return isCrossSignedCopy(member, members)", "return false"},
		{"repeated-revocation", "platform/pki/revocation_list.go", "getRevocationID(serial, reinstatedIDs)", "serial"},
		{"learned-revocation-limit", "platform/pki/revocation_list.go", "len(l.ids) >= maxLearnedRevocations", "false"},
		{"await-every-peer", "server/revocationwait.go", "len(w.pendingPeers) == 0 && ", ""},
		{"await-revocations", "server/httpapi/peer.go", "credentials.WaitForRevocations(", "context.Cause("},
	}...)
}
