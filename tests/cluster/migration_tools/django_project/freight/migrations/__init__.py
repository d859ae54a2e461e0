"""Each migration is one transaction."""
