// The patterns of public files, which have the syntax of Go's path.Match.

/** Returns an expression for the selected files and directories. It throws for an invalid range. @param {string} pattern */
function compilePattern(pattern) {
  const escapeCharacter = (/** @type {string} */ token) => `\\u{${[...token].at(-1)?.codePointAt(0)?.toString(16)}}`;
  const source = pattern.replace(/\/$/, "").replace(/\[(\^?)((?:\\.|[^\\\]])+)\]|\\?./gsu, (token, negation, ranges) => {
    if (ranges) return `[${negation}${ranges.replace(/\\.|[^-]/gsu, escapeCharacter)}]`;
    return { "*": "[^/]*", "?": "[^/]" }[token] ?? escapeCharacter(token);
  });
  return new RegExp(`^${source}(/|$)`, "u");
}

/** Returns the pattern for a typed line, in which a listed file or directory is literal. It throws if nothing matches.
 * @param {string} line @param {string[]} paths */
export function parsePatternLine(line, paths) {
  const directory = line.replace(/\/?$/, "/");
  if (paths.some((path) => path === line || path.startsWith(directory))) return line.replace(/[\\*?[]/g, "\\$&");
  const expression = compilePattern(line);
  if (!paths.some((path) => expression.test(path))) throw new Error(`Nothing was saved: “${line}” matches no unreferenced file. Check its spaces and its case.`);
  return line;
}
