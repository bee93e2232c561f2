"""Stock drivers, libraries around them, and MongoDB's tools."""
