//go:build !linux

package filestate

import "os"

func mayHaveWriter(*os.File) bool { return false }
