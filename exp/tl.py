import sys,glob,bisect,statistics as st,collections
ev=[]
files=sorted(glob.glob(sys.argv[1]+'/*'),key=lambda f:int(f.split('/')[-1]))
for i,f in enumerate(files):
    for l in open(f):
        p=l.rstrip('\n').split(' ',2)
        if len(p)==3: ev.append((int(p[0])//1000,'C' if p[1] in('send','recv') else str(i),p[1],p[2]))
ev.sort()
marks=[(int(l.split()[0])//1000,l.split()[1]) for l in open(sys.argv[1]+'.marks')]
times=[e[0] for e in ev]; ALL=collections.defaultdict(lambda:collections.defaultdict(list))
for (t0,m),(t1,_) in zip(marks,marks[1:]):
    S=ALL[m]; w=ev[bisect.bisect(times,t0+300000):bisect.bisect(times,t1)]; idx=[i for i,e in enumerate(w) if e[2]=='send' and 'COMMIT' in e[3]]
    S['rate'].append(len(idx)*1e6/(t1-t0-300000))
    for a,b in zip(idx,idx[1:]):
        f=w[a:b+1]; t=f[0][0]; buyer=f[-1][3].split()[0]; r=[]; pos=[0]
        def nx(name,c):
            for j in range(pos[0],len(f)):
                if c(f[j]): r.append((name,f[j][0]-f[pos[0]][0])); pos[0]=j; return f[j]
            raise StopIteration
        try:
            o=nx('to node',lambda e:e[2]=='submit')[1]
            nx('broadcast',lambda e:e[2]=='broadcast' and e[1]==o and 'Commit' in e[3])
            g=next(e for e in f if e[2]=='grant' and e[3]=='true'); n=g[1]
            q=int([e for e in f if e[2]=='published' and e[1]==n and e[0]<=g[0]][-1][3])
            ords=[e for e in f[pos[0]:] if e[2]=='order' and int(e[3].split()[0])<=q]
            s=nx('order',lambda e:e is ords[-1])[1]
            d=nx('deliver',lambda e:e[2]=='deliver' and e[1]==n and int(e[3])>=q)
            for m in set(e[1] for e in f if e[2]=='durable'):
                A=[e[0] for e in f if e[1]==m and e[2]=='appended' and int(e[3])>=q]; U=[e[0] for e in f if e[1]==m and e[2]=='durable' and int(e[3])>=q]
                if A and U: S['~append to durable'].append(U[0]-A[0])
            nx('grant',lambda e:e is g); nx('wake',lambda e:e[2]=='wake' and e[1]==n); nx('execute',lambda e:e[2]=='executed' and e[1]==n)
            nx('reply',lambda e:e[2]=='recv' and e[3].split()[0]==buyer)
            r.append(('statements',f[-1][0]-f[pos[0]][0])); r.append(('total',f[-1][0]-t))
            r.append(('~handoff %s>%s'%('S' if o==s else 'f','S' if n==s else 'same' if n==o else 'f'),g[0]-t))
            for k,v in r: S[k].append(v)
        except (StopIteration,IndexError): S['~failed'].append(0)
    last={}
    for e in w:
        if e[2]=='syncStart': last[e[1]]=e[0]
        if e[2]=='syncEnd' and e[1] in last: S['~fsync'].append(e[0]-last[e[1]])
keys=['rate','to node','broadcast','order','deliver','grant','wake','execute','reply','statements','total','~append to durable','~fsync','~handoff S>f','~handoff f>f','~handoff f>S']
for m,S in ALL.items(): print(m,[round(r) for r in S['rate']],' '.join('%.0f'%st.mean(S[k] or [0]) for k in keys[1:]))
