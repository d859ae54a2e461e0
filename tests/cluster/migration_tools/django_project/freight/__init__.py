"""An application with schema and data migrations."""
