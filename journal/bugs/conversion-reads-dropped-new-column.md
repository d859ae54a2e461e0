# A conversion that reads a new, dropped column stores NULL

**Found by:** a model that tested clients independently.

**How it showed.** One transaction ran `ADD factor int DEFAULT 100`, and then `ALTER a TYPE bigint USING a * factor, DROP factor`.
A reference table had NULL in every row of `a`. Other tables gave `XX000`, and kept their rows.

**Cause.** The rows are converted later, with the definition of that moment. It lacked the dropped column, whose initial value
was in no stored row.

**Fix.** The draft keeps the definitions of the columns that it drops, and the conversion's source has them.

**Test.** `test_a_conversion_reads_a_column_that_its_transaction_adds_and_drops`.
