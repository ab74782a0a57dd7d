// Package e2e tests the baton program as its users run it: every node is a real process, faults are
// signals and operator commands, and clients speak HTTP.
//
// Every stream is compared with a failure-free run of the model. Right tokens cannot show that a
// step ran twice or that a stale frame was accepted, so each cluster also keeps an audit record,
// which is checked when its test ends. Under -race the program is built with -race too.
package e2e
