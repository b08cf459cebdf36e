# csv-drops-the-number-doubt

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A model takes 200 steps, with a sum in every fifth. `why` and `list --json` give each of the 40 guessed steps a `number_doubt`.
The CSV export, the text of `list`, and `top` as text or JSON show the same steps with no word of it, and status 0.
By the code, that holds too for the steps of a killed job that `recover` may change.

**Cause,** as read from the code: `GenerationCsv` and `GenerationText` in `src/query/commands/export/lines.cpp`, and `step_json` in `src/query/commands/top/top.cpp`, never ask for `step_doubt`.

**Fix.** CSV has the doubt as a saved step's `reason`, so its columns stay. The text of `list` has a line where a doubt begins, and `top` has the field and a closing line.

**Test.** `TablesOfSteps.RepeatTheDoubtOfTheirNumbers`.
