# Nested functions in a check exhausted the memory

**Found by** a tester (a model). Ten nested calls of a function that names its argument 16 times took 107 GiB, past every timeout and limit.

**Cause.** In a table's expression, a call keeps its inlined body beside its arguments. The limit on an expression's nodes did not count that body, and `ExpandFunctions` then copied 16^10 nodes.

**Fix.** A call has the weight and the depth of its body. Such an expression may have 20,000 nodes, and the depth is checked while functions are inlined.
A function whose body exceeds that is not inlined, so the statement gets `0A000` or `54001`.

**Test.** `test_nested_calls_are_not_expanded_without_limit` in `test_object_limits.py`.
