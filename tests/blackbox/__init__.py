"""Records what clients see while nodes fail, and checks it against docs/guarantees.md.

The package uses only the standard library and the documented SQL interface.
"""
