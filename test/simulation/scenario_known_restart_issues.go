package simulation

// These scenarios are elements of KnownIssues in which an operator stops or reconnects nodes as the manual says.
var ()
