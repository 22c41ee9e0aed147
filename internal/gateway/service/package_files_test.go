package service

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

func TestPrefixPatternsAreExact(t *testing.T) {
	random, names := rand.New(rand.NewPCG(1, 2)), []string{"a", "aa", "a.", "é", "è", "[", "*"}
	paths := slices.Clone(names)
	for _, directory := range names {
		for _, name := range names {
			paths = append(paths, directory+"d/"+name)
		}
	}
	slices.Sort(paths)
	for range 200 {
		files, publicFraction := []api.UnreferencedFile{}, random.Float64()
		for _, filePath := range paths {
			files = append(files, api.UnreferencedFile{Path: filePath, Public: random.Float64() < publicFraction})
		}
		public, err := video.ParsePublicFiles(buildPrefixPatterns(files))
		require.NoError(t, err)
		for _, file := range files {
			require.Equal(t, file.Public, public.Contains(file.Path), file.Path)
		}
	}
}

func TestStoredPatternsOfALargePackage(t *testing.T) {
	for name, isHidden := range map[string]func(int) bool{
		"one":         func(index int) bool { return index == 97 },
		"range":       func(index int) bool { return index > 12_345 && index < 67_890 },
		"alternating": func(index int) bool { return index%2 == 0 },
	} {
		files := &packageFiles{}
		for index := range 100_000 {
			files.unreferenced = append(files.unreferenced, api.UnreferencedFile{Path: fmt.Sprintf("thumbnails/320x180/thumb-%06d.jpg", index), Public: !isHidden(index)})
		}
		patterns, isExact := files.buildStoredPatterns()
		require.Equal(t, name != "alternating", isExact, name)
		public, err := video.ParseStoredPublicFiles(patterns)
		require.NoError(t, err)
		for index := 0; index < len(files.unreferenced); index += 97 {
			if file := files.unreferenced[index]; isExact || !file.Public {
				require.Equal(t, file.Public, public.Contains(file.Path), "%s: %s", name, file.Path)
			}
		}
	}
}
