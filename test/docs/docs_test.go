// Package docs_test holds the manual against the source tree.
package docs_test

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var root = os.DirFS("../..")

func readText(t *testing.T, name string) string {
	content, err := fs.ReadFile(root, name)
	require.NoError(t, err)
	return string(content)
}

// findMatches returns the first group of each match of pattern.
func findMatches(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

func listAnchors(text string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\pL\pN_ -]`)
	for _, heading := range findMatches(`(?m)^#+ (.*)`, text) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}

// listFiles returns the files below directory whose names match pattern.
func listFiles(t *testing.T, directory, pattern string) (names []string) {
	matcher := regexp.MustCompile(pattern)
	require.NoError(t, fs.WalkDir(root, directory, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules"):
			return fs.SkipDir
		case !entry.IsDir() && matcher.MatchString(name):
			names = append(names, name)
		}
		return nil
	}))
	return names
}

// assertExists checks the file that page refers to, and its heading unless anchor is empty.
func assertExists(t *testing.T, page, target, anchor string) {
	if _, err := fs.Stat(root, target); assert.NoError(t, err, page) && anchor != "" {
		assert.True(t, slices.Contains(listAnchors(readText(t, target)), anchor), "%s refers to %s, which has no heading #%s", page, target, anchor)
	}
}

func TestLinksResolveInThePackagedManual(t *testing.T) {
	packaged := strings.Fields(findMatches(`(?ms)^documents=\((.*?)\)`, readText(t, "deploy/release.sh"))[0])
	code := regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	for _, document := range packaged {
		for _, page := range listFiles(t, document, `\.md$`) {
			for _, link := range findMatches(`\]\(([^):]+)\)`, code.ReplaceAllString(readText(t, page), "")) {
				target, anchor, _ := strings.Cut(link, "#")
				if target = path.Join(path.Dir(page), target); link[0] == '#' {
					target = page
				}
				isPackaged := slices.ContainsFunc(packaged, func(prefix string) bool { return strings.HasPrefix(target+"/", prefix+"/") })
				assert.True(t, isPackaged, "%s links to %s, which deploy/release.sh omits", page, target)
				assertExists(t, page, target, anchor)
			}
		}
	}
}

func TestSourceFilesReferToExistingDocuments(t *testing.T) {
	reference := regexp.MustCompile(`(?:"([A-Z][^"\\\n]+)\\?" in )?\b((?:docs|journal|internal)/[\w./-]+\.md)(?:#([\w-]+))?`)
	for _, name := range listFiles(t, ".", `\.(go|js|py|sh|yaml|conf|service|env|html)$`) {
		for _, match := range reference.FindAllStringSubmatch(readText(t, name), -1) {
			heading, target, anchor := match[1], match[2], match[3]
			if heading != "" {
				anchor = listAnchors("# " + heading)[0]
			}
			assertExists(t, name, target, anchor)
		}
	}
}

func TestREADMELinksToEveryPage(t *testing.T) {
	for _, page := range listFiles(t, "docs", `\.md$`) {
		assert.True(t, strings.Contains(readText(t, "README.md"), "]("+page), "README.md has no link to %s", page)
	}
}

func TestEveryAlertHasAnAction(t *testing.T) {
	for _, alert := range findMatches(`alert: Vodstore(\w+)`, readText(t, "deploy/monitoring/alerts.yaml")) {
		assert.True(t, strings.Contains(readText(t, "docs/operations.md"), "`"+alert+"`"), "docs/operations.md omits the alert %s", alert)
	}
}

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	expectedFailures, testNames := map[string]bool{}, map[string]bool{}
	for _, name := range listFiles(t, ".", `_test\.go$`) {
		source := readText(t, name)
		for _, bug := range findMatches(`known issue (\w+_\w+)`, source) {
			expectedFailures[bug] = true
		}
		for _, testName := range findMatches(`(?m)^func (Test\w+)`, source) {
			testNames[testName] = true
		}
	}
	text := readText(t, "KNOWN_ISSUES.md")
	assert.ElementsMatch(t, slices.Collect(maps.Keys(expectedFailures)), findMatches("(?m)^\\| `(\\w+)` \\|.*`Test", text))
	for _, testName := range findMatches("`(Test\\w+)", text) {
		assert.True(t, testNames[testName], "KNOWN_ISSUES.md names %s, which does not exist", testName)
	}
}
