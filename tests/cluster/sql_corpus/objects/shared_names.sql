CREATE SCHEMA archive;
CREATE TABLE archive.scans (id int PRIMARY KEY, note text); -- distribute archive.scans id
CREATE TABLE scans (id int PRIMARY KEY, weight int); -- distribute scans id
INSERT INTO archive.scans VALUES (1, 'a'), (2, 'b');
INSERT INTO scans VALUES (2, 20), (3, 30);
SELECT archive.scans.id, public.scans.id FROM archive.scans, public.scans;
SELECT * FROM archive.scans JOIN scans ON archive.scans.id = public.scans.id;
SELECT archive.scans.*, weight FROM archive.scans FULL JOIN scans USING (id);
SELECT to_json(public.scans.*) FROM archive.scans, scans;
SELECT (SELECT note FROM archive.scans WHERE archive.scans.id = public.scans.id) FROM scans;
SELECT scans.id FROM archive.scans, scans; -- fails
SELECT scans.* FROM archive.scans, scans; -- fails
SELECT to_json(scans) FROM archive.scans, scans; -- fails
SELECT id FROM archive.scans, scans; -- fails
SELECT 1 FROM archive.scans scans, scans; -- fails
SELECT 1 FROM public.scans, scans; -- fails
SELECT archive.scans.id FROM scans; -- fails differently
SELECT public.scans.id FROM scans scans; -- fails differently
UPDATE scans SET weight = length(note) FROM archive.scans WHERE archive.scans.id = public.scans.id RETURNING public.scans.*;
UPDATE scans SET weight = 1 FROM archive.scans RETURNING scans.id; -- fails
DELETE FROM archive.scans USING scans WHERE archive.scans.id = public.scans.id;
TABLE archive.scans;
CREATE VIEW pairs AS SELECT note, weight FROM archive.scans, scans; -- refused
CREATE VIEW pairs AS SELECT (SELECT public.scans.id FROM archive.scans) FROM scans; -- refused
