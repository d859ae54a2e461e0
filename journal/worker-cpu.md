# CPU per operation on the workers
