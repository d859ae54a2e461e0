# W40: a timed-out write returned an unconfirmed reference row

Found by a model that audited the promises. Under `statement_timeout`, an `UPDATE ... FROM` returned a reference row that a later read through a
lagging coordinator lacked.

**Cause.** A statement that has used a reference write waits until every coordinator has it. A single-shard write has committed by then, and
`57014` would say that it was not applied. So two places discarded the failure of that wait: the one for rows that the statement read, and
the one for parents of foreign keys.

**Fix.** Both return `08007`, which promises nothing and reveals nothing. So does a failure to pass on the rows that were held back during the wait.
Waiting past the timeout was the alternative, but the client asked not to.

**Test.** The scenario `time_out_beside_hidden_reference_write` has both forms. Without the rule, 6 of 18 seeds have a stale read.
