# Some invalid configuration files crashed the parser or got a misleading error

**Found by** a model-run test of `config check` with 34 unusual files.

| File | Symptom and cause | Fix |
|---|---|---|
| A key of 500,000 dotted parts | toml++ overflowed the stack | A file may have 8,192 dots outside strings and comments |
| A typographic closing quote | The error blamed a control character: the line's end | An error in a line with such a quote asks for ASCII quotes |
| UTF-16 without a byte order mark | The error named only U+0000 | It names UTF-16 |
| A newline in a key of `[tuning]` | It entered the message unescaped | It is masked |

A first limit counted the dots of each line. A model-run review passed it with keys in nested inline tables.

**Cost.** Decimal points count towards the limit.

**Tests.** `RejectsAKeyThatWouldOverflowTheStack`, `NamesTheCauseOfAnEditorsChanges` and `MasksControlCharactersOfATuningKey` in `ConfigTest`.
