"""What an area can say about a published plan: why it is as it is, and what it earns.

No run waits for any of it, and none of it leaves the area.
"""
