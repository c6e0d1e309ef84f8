# A cheaper apply
