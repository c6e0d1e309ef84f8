# The leader's thread
