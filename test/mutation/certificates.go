package main

func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"revoked-issuer-of-authority", "platform/pki/trust.go", "isIssuedBy(lineage[index], candidate) {", "false {"},
		{"revoked-authority", "platform/pki/trust.go", "path[:len(path)-1], s.lineages[authority]", "path[:len(path)-1], s.lineages[authority][1:]"},
		{"empty-trust-set", "platform/pki/trust.go", "l.checkPaths(lineages)", "l.checkPaths(lineages[:0])"},
		{"await-revocations", "server/httpapi/peer.go", "credentials.WaitForRevocations(", "context.Cause("},
	}...)
}
