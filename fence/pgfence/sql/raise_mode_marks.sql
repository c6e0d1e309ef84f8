SELECT * FROM meridian.raise_mode_marks($1, $2, $3, $4)
