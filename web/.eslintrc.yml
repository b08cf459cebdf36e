# Debian's ESLint reads no TypeScript, so scripts/lint.sh gives it what tsc emits.
root: true
extends: eslint:recommended
env: { browser: true, es6: true }
globals: { DecompressionStream: readonly }
parserOptions: { ecmaVersion: 2018, sourceType: module }
plugins: [react-hooks]
rules:
  array-callback-return: error
  eqeqeq: error
  no-eval: error
  no-implied-eval: error
  prefer-const: error
  react-hooks/exhaustive-deps: error
  react-hooks/rules-of-hooks: error
  no-restricted-syntax:
    - error
    - selector: Identifier[name=/^(innerHTML|outerHTML|insertAdjacentHTML|dangerouslySetInnerHTML)$/]
      message: Names of runs, barriers and ops are users' text, and must never be read as HTML.
