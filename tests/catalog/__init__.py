"""Control commands, their order, and the directories of regions."""
