"""The parts of the command full-size."""
