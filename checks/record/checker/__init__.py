"""The model and the checks."""
