// Package cli implements the client commands about videos. Results go to standard output;
// progress and warnings go to standard error.
package cli
